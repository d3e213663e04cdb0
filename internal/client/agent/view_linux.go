package agent

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

// inNamespace calls do on a thread that has mounts and a working directory of its own. The processes that it starts inherit
// those, and nothing else sees them. It needs the right to mount.
func inNamespace(do func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine, since it stays locked.
		if unix.Gettid() == unix.Getpid() {
			defer runtime.UnlockOSThread() // But the first thread never ends, and stands for the process in /proc.
			done <- inNamespace(do)
			return
		}
		err := unix.Unshare(unix.CLONE_NEWNS)
		if err == nil {
			err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")
		}
		if err != nil {
			done <- os.NewSyscallError("mount", err)
			return
		}
		done <- do()
	}()
	return <-done
}

// bind mounts a file or a directory at another's place, with all that is mounted below it.
func bind(from, to string) error {
	if err := unix.Mount(from, to, "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
		return &os.LinkError{Op: "mount", Old: from, New: to, Err: err}
	}
	return nil
}

// enter makes the mounts of a view. It must be called through inNamespace.
func (v *view) enter() error {
	if isNew := !exists(v.path); isNew && filepath.Dir(v.path) == "/" { // No mount can cover that.
		return v.lend()
	} else if isNew {
		if err := addPlace(v.path, v.staged); err != nil {
			return err
		}
	}
	if err := bind(v.staged, v.path); err != nil {
		return err
	}
	return v.lend()
}

func (v *view) lend() error {
	for _, l := range v.lent {
		var stat unix.Statfs_t
		if err := errors.Join(bind(l.real, l.place), unix.Statfs(l.place, &stat)); err != nil {
			return err
		} else if l.writable {
			continue
		}
		kept := uintptr(stat.Flags) & (unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC) // A user namespace may not drop these.
		if err := unix.Mount("", l.place, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|kept, ""); err != nil {
			return os.NewSyscallError("mount", err)
		}
	}
	return nil
}

// addPlace gives a path that does not exist something to mount over, of the same kind as like, and leaves the real directory
// alone. It covers that directory with one in memory, in which each of its entries is mounted again.
func addPlace(path, like string) error {
	dir := filepath.Dir(path)
	info, err := os.Stat(dir)
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	working, err := unix.Getwd()
	if err != nil {
		return os.NewSyscallError("getcwd", err)
	}

	// Relative paths go on leading to the real entries, since the working directory stays under the new mount.
	if err := os.Chdir(dir); err != nil {
		return err
	}
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "mode=0700"); err != nil {
		return os.NewSyscallError("mount", err)
	}
	for _, e := range entries {
		if err := mountAgain(e.Name(), filepath.Join(dir, e.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	_ = os.Chown(dir, ownerOf(info).User, ownerOf(info).Group) // A user namespace may not know that owner.
	return errors.Join(makeEmpty(path, like), os.Chmod(dir, info.Mode()), os.Chdir(working))
}

func mountAgain(from, to string) error {
	if leadsTo, err := os.Readlink(from); err == nil {
		return os.Symlink(leadsTo, to)
	}
	if err := makeEmpty(to, from); err != nil {
		return err
	}
	return bind(from, to)
}

// makeEmpty makes a directory if like is one, and otherwise a file.
func makeEmpty(path, like string) error {
	info, err := os.Stat(like)
	if err != nil {
		return err
	} else if info.IsDir() {
		return os.Mkdir(path, 0o700)
	}
	return os.WriteFile(path, nil, 0o600)
}
