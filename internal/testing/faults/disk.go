package faults

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

type file struct {
	path string
	size int64
}

// listFiles returns the files under a directory, and their total size. Files may come and go meanwhile.
func listFiles(dir string) (files []file, total int64) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				files, total = append(files, file{path, info.Size()}), total+info.Size()
			}
		}
		return nil
	})
	return files, total
}

func sizeOf(dir string) int64 {
	_, total := listFiles(dir)
	return total
}

// corrupt damages one to three files under a directory. Most files are small and hold little,
// so half of the picks go by size.
func corrupt(r *rand.Rand, dir string) error {
	for range 1 + r.IntN(3) {
		files, total := listFiles(dir)
		if total == 0 {
			return nil
		}
		i := r.IntN(len(files))
		if at := r.Int64N(total); r.IntN(2) == 0 {
			for i = 0; at >= files[i].size; i++ {
				at -= files[i].size
			}
		}
		if err := damage(r, files[i].path); err != nil {
			return err
		}
	}
	return nil
}

// damage deletes a file, cuts it short or flips a bit in it.
func damage(r *rand.Rand, path string) error {
	if r.IntN(5) == 0 {
		return os.Remove(path)
	}
	return editFile(path, func(data []byte) ([]byte, error) {
		used := len(bytes.TrimRight(data, "\x00")) // the rest was only allocated
		if used == 0 {
			return data, nil
		}
		at := r.IntN(used)
		if r.IntN(3) == 0 {
			return data[:at], nil
		}
		data[at] ^= 1 << r.IntN(8)
		return data, nil
	})
}

func editFile(path string, edit func([]byte) ([]byte, error)) error {
	data, err := os.ReadFile(path)
	if err == nil {
		data, err = edit(data)
	}
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}
