# A rolling reboot ended the timeline while the clock was behind

**Found** by a model reading the code, and shown on real processes by a model that stepped the clock. Tokens got 410 after the third reboot.

**Cause.** A rebooted follower regains its proof when it applies a ceiling of the running term. Timestamps that are ahead of the clock rarely need one, and the last may be truncated.

**Fix.** The leader repeats its ceiling while a peer has caught up without a proof.

**Tests.** `TestTimelineContinuesAcrossRollingRebootWithStoppedClock`.
