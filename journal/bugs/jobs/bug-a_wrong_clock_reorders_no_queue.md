# A wrong clock cost a job its place in the queue

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The queue goes by the wall clock of whichever node took each job. One that a fast clock had dated was passed by later ones.

**Fix:** A run is dated after all that still wait.

**Test:** `JobPlans.AClockThatIsAheadCostsNoRunItsPlaceInTheQueue`. **Cost:** Those later jobs show the wrong clock's time too.
