// Package layout has only tests. They hold the direction of imports in the
// tree, and what a program gets when it imports the client.
package layout
