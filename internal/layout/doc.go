// Package layout has only tests. They hold the direction of imports in the
// tree, what a program gets when it imports the client, and the links in the docs.
package layout
