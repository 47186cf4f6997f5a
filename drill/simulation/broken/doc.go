// Package broken holds only a test, which undoes fixes of journal/bugs and has the simulation find each bug again.
package broken
