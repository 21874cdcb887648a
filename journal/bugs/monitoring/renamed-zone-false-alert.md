# After a zone was renamed, one stopped controller counted as a failed zone

- **Found by:** an independent model tester.
- **Cause:** A sink kept the controllers' zones from its start, so each controller was alone under an old name.
- **Fix:** It reloads them with the processors.
- **Test:** `ProcessorListWatcherTest.reloadsTheZonesOfTheControllers`.
