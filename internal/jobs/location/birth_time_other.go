//go:build !linux

package location

// getBirthTime returns zero, which stands for an unknown creation time.
func getBirthTime(string) int64 { return 0 }
