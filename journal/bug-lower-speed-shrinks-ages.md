# A resume at a lower speed made a dead radio's fix look fresh

- **Found by:** independent tester (a model), clients.
- **Symptom:** "fix 20 min ago" at `--speed 20` became "fix 1 min ago" at speed 1.
- **Cause:** The log holds real times, and the page multiplied a whole age by the present speed.
- **Fix:** When the speed falls, the log stores for each time the mesh seconds that the new speed would
  omit. The page, the banners and the exported states add them.
- **Cost:** After an increase of the speed, logged ages are still overstated.
- **Test:** `test_logged_ages_are_not_understated` in `tests/gateways/test_web_ages.py`.
