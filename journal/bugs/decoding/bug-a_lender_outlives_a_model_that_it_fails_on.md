# A lender that failed on one model got no more

**Found by:** a model that wrote none of the code, reading the units' code.

**How it showed, and why:** A lender that couldn't prepare a model said nothing. Its borrower sends one model at a time, so it sent no other for as
long as the connection lasted.

**Fix:** The lender answers that it refuses the model. The borrower goes on with others, and sends that one again after a minute.

**Test:** `Borrower.GoesOnWithOtherModelsAfterOneThatItsLenderFailsOn`.

**Cost:** `ModelReady` has one more field. A borrower of 0.2.0 ignores it, and has its orders declined.
