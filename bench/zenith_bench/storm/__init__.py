"""A release storm on separate machines, with one command per role. See bench/README.md."""
