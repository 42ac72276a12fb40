# Some client certificates crashed the TAK gateway

- **Found by:** a model tester; the third by reading pytak.
- **Symptom:** A traceback for a `.p12` without a password, and for a password with `%`, which it printed. One PEM file with the certificate and the key failed.
- **Cause:** pytak passes a missing password or key path on as None, and puts the values in a `ConfigParser`.
- **Fix:** The gateway escapes `%`, names the missing password, and takes the certificate's file as the default key.
- **Test:** `test_forms_of_the_client_certificate`.
