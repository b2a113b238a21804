package location

import (
	"time"

	"golang.org/x/sys/unix"
)

// getBirthTime returns the creation time of path in Unix nanoseconds, or zero if the system reports none.
func getBirthTime(path string) int64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}
