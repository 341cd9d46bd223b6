# Storms behind a link that loses packets

## The question for separate machines

One machine carries about 80 mounts before its cores are the limit. The tracker's messages, the depth of the trees and each stampede grow with the number of
workers. So: do 2,000 real mounts with scaled jobs, limited by the proxies' links, agree with the simulation and stay within three times a lone worker, also
when a proxy or a fifth of the workers fail? Eight machines come first, to find how many mounts a core carries.
