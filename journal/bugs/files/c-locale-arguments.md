# Non-ASCII arguments were corrupted under the C locale

- **Found by:** an independent model tester (commands).
- **Symptom:** Under cron, `--stream münchen` matched nothing, and `--producer-id köln` named another producer.
- **Cause:** The JVM decodes arguments by the locale, and replaces other bytes with U+FFFD.
- **Fix:** `bin/ecstream` uses `C.UTF-8` where the locale is C or not installed, and refuses an argument that the locale cannot decode.
- **Test:** `test_command_locale.py`.
- **Cost:** One more process per command. A name that was stored with U+FFFD must now be spelled with that character.
