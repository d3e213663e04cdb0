package main

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// This file joins many machines whose round trip is short, so the link's own cost and jitter matter.
// Each of a few threads serves some of the devices. It spins while a packet is under way, since on a virtual machine
// waking it would cost the sender more than the packet does. So it needs cores of its own.

// joinMachines makes devices whose names end in 1, 2 and so on. The last byte of an address is its device's number.
func joinMachines(count int) {
	var tuns [256]int32
	threads := make([][]unix.PollFd, min(runtime.NumCPU(), count))
	for i := 1; i <= count; i++ {
		tuns[i] = int32(attachRaw(fmt.Sprint(*device, i), unix.O_NONBLOCK))
		threads[i%len(threads)] = append(threads[i%len(threads)], unix.PollFd{Fd: tuns[i], Events: unix.POLLIN})
	}
	runtime.GOMAXPROCS(len(threads) + 2) // With idle ones, the runtime leaves a thread its own during a short system call.
	for _, own := range threads {
		go delayPackets(own, &tuns, *roundTrip/2)
	}
}

// delayPackets passes on what some devices send. It never returns.
func delayPackets(own []unix.PollFd, tuns *[256]int32, delay time.Duration) {
	runtime.LockOSThread()
	var atOnce unix.Timespec
	var underWay []packet
	buffer := make([]byte, 1<<16)
	for {
		for len(underWay) > 0 && !time.Now().Before(underWay[0].due) {
			data := underWay[0].data
			if to := tuns[data[ipv4Header-1]]; to != 0 {
				_, _ = unix.Write(int(to), data) // A device that is down loses its packets.
			}
			underWay = underWay[1:]
		}
		var wait *unix.Timespec
		if len(underWay) > 0 {
			wait = &atOnce
		}
		if ready, _ := unix.Ppoll(own, wait, nil); ready <= 0 {
			continue
		}
		for _, tun := range own {
			// A device's burst must not hold up the packets that are due.
			for read := 0; tun.Revents != 0 && read < 16; read++ {
				n, err := unix.Read(int(tun.Fd), buffer)
				if err != nil {
					break
				}
				if passes(buffer[:n]) {
					underWay = append(underWay, packet{slices.Clone(buffer[:n]), time.Now().Add(delay)})
				}
			}
		}
	}
}
