# Flow control on 24 and 96 machines

## Question

Do the bound on work in flight, admission and placement make the throughput follow the number of stores, and what limits it next? One machine cannot tell: it holds at most twelve CPU-bound stores, and the cost of a transaction grows with the stores that it touches.
