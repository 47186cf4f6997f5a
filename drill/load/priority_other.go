//go:build !linux

package load

func giveWay() {}
