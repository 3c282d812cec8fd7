# A unit on a GPU

**Problem.** One d=51 window at 0.5% takes 3.9 µs a round on a grid, and a device makes a round each microsecond. A GPU would be worth another kind of unit if it took under 1.

**Prototype.** A CUDA version of `correlated` gives each slice of time a block of threads, unites clusters in any order, and chooses the rule's forest at the end. Its steps have the reference's edges when they run on the host.

**Roofline, by counting.** It takes about 2,700 instructions a defect, which is 0.38 µs a round on 16 multiprocessors with every lane busy. So it would need 38% of that peak, through 167 barriers a window.

**Result.** It has never run on a GPU. We built it for an H200, and five requests for one over two hours all failed, as did eight more on two later occasions. The steps that it leaves to the CPU, which are unpacking, the junction, the check and packing,
took 1.2 µs a round on one core of a Xeon, in one run. They miss the aim by themselves, unless they are spread over cores.

**Decision.** There is no GPU unit, and we claim no figure for one.
