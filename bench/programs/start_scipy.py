"""The scipy job: imports the usual scientific stack and prints each package's version."""

import importlib

for name in ("numpy", "scipy.stats", "scipy.optimize", "pandas", "sklearn.ensemble",
             "matplotlib.pyplot", "sympy", "h5py"):
    importlib.import_module(name)
    print(name, importlib.import_module(name.partition(".")[0]).__version__)
