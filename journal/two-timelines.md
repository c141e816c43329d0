# Two timelines

The bench drew these with `--timeline`. Both are from `aca4107`, at the peak with 1% loss. Values are rounded, and the second keeps only some calm rows.

![crashes.toml](crashes.svg)

The stalls are too short to show as a gap. We do not know why answers are slow again after each
return; the load generator was late in this run too.

![catch-up.toml](catch-up.svg)
