# A stored soft device without observables didn't open

**Fixed.** The new windows of models without observables caused it, and no release had it. A model that wrote none of the code found it, testing that change.

Opening said that the stream had an earlier release's model.

**Cause.** A model lists those that earlier releases made of its text. The soft form of it lost that list.

**Fix.** It keeps the soft form of each. That costs a copy of each on opening.

**Test.** `test_a_device_goes_on_in_mid_shot[no observables]`, in which c689fd7a stores the stream.
