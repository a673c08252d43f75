"""The programs behind scripts/benchmark*.sh and scripts/plot.sh."""
