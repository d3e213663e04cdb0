package load

import "math/rand/v2"

// sections are the forms of a configuration's parts. A # stands for a digit, a % for a hexadecimal one, and an @ for a letter.
var sections = []string{
	"- interface: eth#.###\n  address: 10.##.1##.##/2#\n  mac: %%:%%:%%:%%:%%:%%\n  mtu: 1500\n  id: %%%%%%%%%%%%%%%%\n  enabled: true\n",
	"- route: 172.2#.1##.0/2#\n  via: 10.##.1##.1\n  metric: ##\n  table: main\n  id: %%%%%%%%%%%%%%%%\n  enabled: true\n",
	"- rule: allow-@@@@@@\n  source: 10.##.##.0/24\n  protocol: tcp\n  port: ####\n  action: accept\n  comment: @@@@@@ @@@@@@@@ @@@@\n",
	"- peer: @@@@@-##\n  endpoint: 192.0.2.1##:5####\n  keepalive: 25\n  key: @@@@@@@@@@@@@@@@\n  id: %%%%%%%%%%%%%%%%\n  enabled: true\n",
	"- service: @@@@@@@\n  version: #.##.#\n  port: ####\n  restart: always\n  id: %%%%%%%%%%%%%%%%\n  enabled: true\n",
	"- sensor: @@@@-###\n  interval: ##s\n  warn_above: ##.#\n  alarm_above: ###.#\n  id: %%%%%%%%%%%%%%%%\n  enabled: true\n",
}

// Text returns a fresh configuration in YAML, cut off at the size, which is valid until the next call.
// Zstandard shrinks it no more than it does real ones: 2.2 times at 1 KiB, and 3 times at 4 KiB.
func (s *Scratch) Text(size int) []byte {
	text := s.Contents(size) // Each random byte chooses the character that replaces it.
	for rest := text; len(rest) > 0; {
		form := sections[rand.N(len(sections))]
		section := rest[:min(len(form), len(rest))]
		for i, random := range section {
			switch c := form[i]; c {
			case '#':
				section[i] = '0' + random%10
			case '%':
				section[i] = "0123456789abcdef"[random%16]
			case '@':
				section[i] = 'a' + random%26
			default:
				section[i] = c
			}
		}
		rest = rest[len(section):]
	}
	return text
}
