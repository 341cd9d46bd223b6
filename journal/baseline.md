# The baseline

The baseline is commit `47c292e59c6a6f440453adf33e0bc726938ed2e1`: the first on which real software ran from a
cold mount through an origin, a replica and a proxy, with the benchmark and its first figures. It fetches on demand only.
Speed claims are measured against it; bench/README.md shows how to run it beside a later build.
