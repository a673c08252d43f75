# SCL2: an archive gets no backup while hosts pause briefly

The tester of scale (a model) found it. The cause and the fix are those of [SCL1](SCL1.md).
