# Where the time goes

## The questions for several machines

On one machine of 32 cores, the tools and the generator share the nodes' cores, no link has TLS, and every clock, disk and network is the same one.
So these need more: how much of each machine's time goes to computing, sending, the disk and waiting at the peak; whether the slowest workflows are a slow machine's;
and why a cold cluster refuses work when its cores are its own. Seven machines of 8 cores are the fewest for 1,700 workflows a second: three coordinators, three for 600 workers, and one for the load.
With guessing, that rate keeps about 15,000 workflows open. To keep 40,000 open takes 4,500 a second, and seventeen machines.
