# Copies do not agree within two minutes of quiet

**Open.** Found by the checker on the reference scenarios.

On `district`, the last telemetry of a weak radio loses every report slot that it shares. On `churn`,
repair falls behind, and 0.1% of the deliveries are missing at the end.
