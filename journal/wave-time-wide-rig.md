# The grid on 480 machines

## The question

Does the grid remove the slow first seconds of a wave of 1,000 direct listers, and does the wave survive 2% of failed nodes? On one machine, 256 nodes share a few cores and a network without delay,
so every deadline is missed or none. The issue is the start of a wave on hundreds of separate cores. 480 one-core servers and 20 clients are the most that are available, and the size at which 0.3.2 had pages of 10 to 16 s.
