// Command link emulates slow links that lose packets, for kernels without netem. It needs Linux.
//
// By default it sends each IPv4 packet of a TUN device back with its two addresses swapped. So a connection to the
// device's far address arrives at its near one, and the kernel's own TCP meets the delay and the loss.
//
// With -sites it joins three devices instead, whose names end in 1, 2 and 3. The last byte of an address is its site's number.
// With -machines it joins so many devices in that way, with one round trip between any two.
// No link has a limit on bandwidth.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

var (
	device    = flag.String("device", "slow", "the TUN device's `name`")
	roundTrip = flag.Duration("round-trip", 600*time.Millisecond, "the delay, both ways together")
	loss      = flag.Float64("loss", 2, "the `percent` of packets that are lost, each way")
	machines  = flag.Int("machines", 0, "the `number` of devices to join, up to 254")
	sites     = flag.String("sites", "", "the round `trips` between sites 1 and 2, 1 and 3, and 2 and 3, such as 8ms,10ms,12ms")
)

const mtu, ipv4Header = 1500, 20

func main() {
	flag.Parse()
	if *sites != "" {
		joinSites(strings.Split(*sites, ","))
		select {}
	}
	if *machines > 0 {
		joinMachines(*machines)
		select {}
	}
	tun := attach(*device)
	back := newPath(tun, *roundTrip/2)
	eachPacket(tun, func(data []byte) {
		from, to := (*[4]byte)(data[12:]), (*[4]byte)(data[16:])
		*from, *to = *to, *from // The checksums are sums, so they still hold.
		back.send(data)
	})
}

func joinSites(trips []string) {
	pairs := [][2]byte{{1, 2}, {1, 3}, {2, 3}}
	if len(trips) != len(pairs) {
		log.Fatal("-sites takes three round trips")
	}
	tuns, paths := map[byte]*os.File{}, map[[2]byte]*path{}
	for site := byte(1); site <= 3; site++ {
		tuns[site] = attach(fmt.Sprint(*device, site))
	}
	for i, pair := range pairs {
		trip, err := time.ParseDuration(trips[i])
		if err != nil {
			log.Fatal(err)
		}
		a, b := pair[0], pair[1]
		paths[[2]byte{a, b}], paths[[2]byte{b, a}] = newPath(tuns[b], trip/2), newPath(tuns[a], trip/2)
	}
	for site, tun := range tuns {
		go eachPacket(tun, func(data []byte) {
			if p := paths[[2]byte{site, data[ipv4Header-1]}]; p != nil {
				p.send(data)
			}
		})
	}
}

// path is one direction of a link.
type path struct {
	delay    time.Duration
	underWay chan packet
}

type packet struct {
	data []byte
	due  time.Time
}

func newPath(to *os.File, delay time.Duration) *path {
	p := &path{delay, make(chan packet, 1<<16)}
	go func() {
		for packet := range p.underWay {
			for time.Now().Before(packet.due) { // Go's own timers fire up to a millisecond late.
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(packet.due)))), nil)
			}
			_, _ = to.Write(packet.data) // A device that is down loses its packets.
		}
	}()
	return p
}

func (p *path) send(data []byte) { p.underWay <- packet{data, time.Now().Add(p.delay)} }

// eachPacket passes on the IPv4 packets of a device that are not lost. It never returns.
func eachPacket(tun *os.File, pass func([]byte)) {
	for {
		data := make([]byte, mtu)
		n, err := tun.Read(data)
		if err != nil {
			log.Fatal(err)
		}
		if passes(data[:n]) {
			pass(data[:n])
		}
	}
}

// passes reports whether a packet is of IPv4, and is not lost.
func passes(data []byte) bool {
	return len(data) >= ipv4Header && data[0]>>4 == 4 && rand.Float64()*100 >= *loss
}

func attach(name string) *os.File { return os.NewFile(uintptr(attachRaw(name, 0)), name) }

func attachRaw(name string, flags int) int {
	request, err := unix.NewIfreq(name)
	if err != nil {
		log.Fatalf("%q is no name for a device: %v", name, err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|flags, 0)
	if err == nil {
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	if err != nil {
		log.Fatalf("cannot attach to %q: %v", name, err)
	}
	return fd
}
