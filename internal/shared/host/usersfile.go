package host

// WriteUsersFile is WriteFile for a file that root may write in another user's place. It goes to that user, as with LeaveToOwner.
func WriteUsersFile(dir Dir, name, temporary string, data []byte) error {
	return Replace(dir, name, temporary, func(f File) error {
		LeaveToOwner(dir, f, name)
		_, err := f.WriteAt(data, 0)
		return err
	})
}
