// Package keystories holds the stories of a whole fleet in which the token key changes. Stories of one package
// cannot run side by side, so these have their own.
package keystories
