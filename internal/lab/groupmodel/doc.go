// Package groupmodel holds, as tests, a model of the rule by which the anchor's group survives old disks, and an
// exhaustive search of it. It shares no code with the group. journal/group-model.md gives its bounds and results.
package groupmodel
