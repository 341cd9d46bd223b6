# The storm of 190,000 files on 40 machines

**Question.** With per-directory traces, watches, block claims and live traces, is the slowest of 40 separate workers within 1.5 times its lower bound when they
arrive within 60 s, and within 2.5 times when they arrive within 1 s? With 0.4.0 it was 5.2 and 6.7 times. One machine cannot answer that: each worker needs eight cores and 4 GB of page cache.
