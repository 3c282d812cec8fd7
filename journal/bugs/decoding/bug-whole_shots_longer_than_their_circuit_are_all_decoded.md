# A long whole shot was never corrected

**Found by:** a model that wrote none of the code, testing the core.

**How it showed:** With `core = 0` and shots twenty times as long as their circuit, some got no correction from any replica. Each
replica kept a core busy, and no error came.

**Cause:** When a leg refutes its baton, the leg before it runs again, at least as far as any leg has got. The last leg didn't
count towards that, so the retry had the same end. Only a longer scout could change its baton, and scouts are bounded by the
circuit's own length.

**Fix:** The last leg counts too. After its refutation each retry runs to the window's end, from one leg further back, until the
window goes whole. So the scouts' length affects only speed.

**Tests:** `LegsOfLongShots.EndThoughNoScoutIsLongEnoughForTheLast`, and `LegsOfLongShots.EndWhateverTheCostsAndWhicheverBatonsAreRefuted` for
the whole kind.

**Cost:** Such a retry is one long leg, where it was two. It wasn't timed.
