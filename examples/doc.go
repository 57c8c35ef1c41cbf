// Package examples holds pay.mjs, pay.py and their tests. The Go example is in the folder exchange.
package examples
