# `analyze` refused files of regular lengths, and joined irregular ones

**Found by** a model that wrote none of the code, testing the fixes to results. Floquet files of d/3 periods got no fit. Files of d + 1 rounds got one, though stated rounds would have kept them apart.

**Cause.** Lengths were the models' layers, which serve the decoder. A slack of two was meant to make up for that, and did neither job.

**Fix.** A run records two measures of the file itself: how often its median result's product of Paulis is measured, and the steps of its detectors' time. They must all be constant, or one must follow the distance, and circuits get no slack.
They are in `run.json`, since a new key in the metadata would change every file's id. Running an old directory's workload again adds them.

A tester found two usual families that the first fix refused: d noisy rounds with a perfect one, and single rounds whose rows of detectors passed for time. So a measurement counts only after new noise, and one layer of noise is one step.

**What remains.** [Stripped rows](bug-bare_rows_of_other_lengths_share_no_curve.md), results of earlier releases and error models without coordinates have only layers. Those may be equal for 5 and 6 rounds (such fits are [now withheld](bug-stripped_rows_of_other_lengths_share_no_curve.md)).
The two rows then differ in nothing but a hash and their counts. Only refusing every such fit would end that.
In 0.4.0 they, and error models, kept the slack. The first fix took it from them too, which cost stored directories the fits of those usual families.

**Test.** `test_circuits_are_joined_by_their_own_rounds_and_not_their_models_layers`.

**Cost.** A circuit is parsed once more when its model is built.
