# LIN11: a learner with an old exit record lost its mirror (fixed)

Found by the tester of consistency (a model). A successor read the mirror only if the voter state had no exit record, but a learner keeps its predecessor's until it learns of its admission.
The mirror now counts unless the view lists that predecessor. The test is `LearnerThatCrashesBeforeItLearnsOfItsAdmissionKeepsItsLog`.
