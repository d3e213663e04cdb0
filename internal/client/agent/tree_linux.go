package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const noWaiting = syscall.O_NONBLOCK

// checkTrees returns an error if the agent can't keep a directory on this operating system.
func checkTrees() error { return nil }

func ownerOf(info fs.FileInfo) owner {
	stat := info.Sys().(*syscall.Stat_t)
	return owner{int(stat.Uid), int(stat.Gid)}
}

// identifyDirectory returns zero if there is no directory at a path.
func identifyDirectory(path string) directoryID {
	var stat unix.Stat_t
	if unix.Lstat(path, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		return directoryID{}
	}
	id := directoryID{Inode: stat.Ino}
	var more unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &more) == nil && more.Mask&unix.STATX_BTIME != 0 {
		id.Born = time.Unix(more.Btime.Sec, int64(more.Btime.Nsec)).UnixNano()
	}
	return id
}

// readMounts reads one process for each mount namespace and root directory, since a process lists only the mounts below its root.
// It passes over the views of checks, which mount their neighbours without using them. A process that ends meanwhile has no mounts.
func readMounts() (all []mount) {
	processes, _ := filepath.Glob("/proc/[0-9]*")
	seen := map[string]bool{}
	for _, process := range processes {
		var root unix.Stat_t
		namespace, err := os.Readlink(process + "/ns/mnt") // Only root can tell these of other users' processes.
		isKnown := err == nil && unix.Stat(process+"/root", &root) == nil
		key := fmt.Sprint(namespace, root.Dev, root.Ino)
		if isKnown && seen[key] {
			continue
		}
		info, err := os.ReadFile(process + "/mountinfo")
		seen[key] = seen[key] || isKnown && err == nil
		if strings.Contains(string(info), folderSuffix+checkSuffix+"/") {
			continue
		}
		for line := range strings.Lines(string(info)) {
			if fields := strings.Fields(line); len(fields) > 4 && fields[3] != "/" {
				all = append(all, mount{filepath.Base(process), fields[3], fields[4]})
			}
		}
	}
	return all
}

// exchange swaps two paths in one step, or renames the first if there is no second.
func exchange(from, to string) error {
	err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_EXCHANGE)
	if errors.Is(err, fs.ErrNotExist) {
		return os.Rename(from, to)
	} else if err != nil {
		return &os.LinkError{Op: "exchange", Old: from, New: to, Err: err}
	}
	return nil
}

// isMountPoint goes by the device where the kernel is older than 5.8, and so misses a bind mount from the same file system there.
func isMountPoint(path string) bool {
	var own unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT, 0, &own)
	if err == nil && own.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return own.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
	}
	var dir, above unix.Stat_t
	return unix.Lstat(path, &dir) == nil && dir.Mode&unix.S_IFMT == unix.S_IFDIR && unix.Stat(path+"/..", &above) == nil && dir.Dev != above.Dev
}

// makeBallast holds room on btrfs, which changes nothing in place. It leaves most of what is free, and is only a precaution.
func makeBallast(path string) {
	const most = 4 << 20
	var system unix.Statfs_t
	if unix.Statfs(filepath.Dir(path), &system) != nil || uint32(system.Type) != unix.BTRFS_SUPER_MAGIC {
		return
	}
	if f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		_ = unix.Fallocate(int(f.Fd()), 0, 0, min(most, int64(system.Bavail*uint64(system.Bsize)/4)))
		_ = f.Close()
	}
}
