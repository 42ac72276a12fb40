"""The timing and airtime metrics. docs/metrics.md defines them."""
