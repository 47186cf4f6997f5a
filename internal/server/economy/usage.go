package economy

import "time"

// A Usage measures how busy the process is. Its zero value is ready for use, by one goroutine at a time.
type Usage struct {
	at   time.Time
	used time.Duration
}

// Share returns the share of all its processors that the process has used since the last call. The first call returns about 0.
func (u *Usage) Share() float64 {
	last := *u
	u.at, u.used = time.Now(), CPUTime()
	return min(float64(u.used-last.used)/float64(max(u.at.Sub(last.at), 1))/float64(processors), 1)
}
