package history

import (
	"fmt"
	"slices"
	"strings"
)

// passChecker merges the entries of one pass with the registers of its bucket.
// Every key that the pass covers yields an observation, present or absent,
// between the start of the pass and the return of the page that covered it.
type passChecker struct {
	report *Report
	pass   *Pass
	// remaining holds the registers after the previous entry.
	remaining []*register
	window    interval

	passIndex, pageIndex int
}

// checkPass checks one pass against G2, G3 and G4.
func (c *checker) checkPass(passIndex int) {
	pass := &c.history.Passes[passIndex]
	p := passChecker{report: c.report, pass: pass, passIndex: passIndex}
	p.remaining = selectRegisters(c.buckets[pass.Bucket], pass)
	previousName, hasStarted := pass.StartAfter, false
	for pageIndex, page := range pass.Pages {
		if !page.Succeeded() || page.CorruptedToken {
			continue
		}
		if !hasStarted {
			p.window.start, hasStarted = page.Call, true
		}
		p.pageIndex, p.window.end = pageIndex, page.Return
		c.report.ListedEntryCount += len(page.EntryIndexes)
		if page.Source != "" {
			c.report.PagesBySource[page.Source]++
		}
		for _, entryIndex := range page.EntryIndexes {
			entry := c.history.Entries[entryIndex]
			if entry.Name <= previousName {
				p.addViolation(G3, "%q follows %q: it is repeated or out of order", entry.Name, previousName)
				return
			}
			previousName = entry.Name
			p.checkEntry(entry)
		}
	}
	switch {
	case !hasStarted:
	case pass.Complete:
		c.report.CompletePassCount++
		p.checkOmitted(func(string) bool { return true })
	case pass.NextMarker != "" && pass.NextMarker < previousName:
		p.addViolation(G3, "NextMarker %q precedes the last entry %q", pass.NextMarker, previousName)
	default:
		p.checkOmitted(func(name string) bool { return name <= pass.NextMarker })
	}
}

// selectRegisters returns the registers that pass must cover.
func selectRegisters(registers []*register, pass *Pass) []*register {
	first, _ := slices.BinarySearchFunc(registers, max(pass.Prefix, pass.StartAfter), func(r *register, key string) int {
		return strings.Compare(r.key, key)
	})
	registers = registers[first:]
	count, _ := slices.BinarySearchFunc(registers, pass.Prefix, func(r *register, prefix string) int {
		if strings.HasPrefix(r.key, prefix) {
			return -1
		}
		return 1
	})
	registers = registers[:count]
	for len(registers) > 0 {
		if name, _ := pass.getEntryName(registers[0].key); name > pass.StartAfter {
			break
		}
		registers = registers[1:]
	}
	return registers
}

// getEntryName returns the entry that represents key, which must start with p.Prefix.
func (p *Pass) getEntryName(key string) (name string, isPrefix bool) {
	if index := strings.Index(key[len(p.Prefix):], p.Delimiter); p.Delimiter != "" && index >= 0 {
		return key[:len(p.Prefix)+index+len(p.Delimiter)], true
	}
	return key, false
}

// takeRegisters consumes the leading registers whose entry name matches.
func (p *passChecker) takeRegisters(matches func(name string) bool) []*register {
	count := 0
	for ; count < len(p.remaining); count++ {
		if name, _ := p.pass.getEntryName(p.remaining[count].key); !matches(name) {
			break
		}
	}
	taken := p.remaining[:count]
	p.remaining = p.remaining[count:]
	return taken
}

// checkOmitted checks that the leading keys whose entry name matches were absent.
func (p *passChecker) checkOmitted(matches func(name string) bool) {
	for _, r := range p.takeRegisters(matches) {
		if !r.canHold(p.window, Value.IsAbsent) {
			p.addViolation(G2, "%q is missing%s", r.key, r.describeOperations(p.window.end))
		} else if r.canHold(p.window, isPresent) { // Otherwise every order of the writes implies the observation.
			r.listings.add(observation{interval: p.window})
		}
	}
}

func isPresent(value Value) bool { return !value.IsAbsent() }

func (p *passChecker) checkEntry(entry Entry) {
	if !strings.HasPrefix(entry.Name, p.pass.Prefix) {
		p.addViolation(G3, "%q is outside the prefix", entry.Name)
		return
	}
	if name, isPrefix := p.pass.getEntryName(entry.Name); name != entry.Name || isPrefix != entry.IsPrefix {
		p.addViolation(G3, "%q (is_prefix=%t) is not grouped by the delimiter", entry.Name, entry.IsPrefix)
		return
	}
	p.checkOmitted(func(name string) bool { return name < entry.Name })
	registers := p.takeRegisters(func(name string) bool { return name == entry.Name })
	switch {
	case len(registers) == 0:
		p.addViolation(G4, "%q is listed but was never written", entry.Name)
	case entry.IsPrefix:
		if !slices.ContainsFunc(registers, func(r *register) bool { return r.canHold(p.window, isPresent) }) {
			p.addViolation(G4, "common prefix %q has no live key", entry.Name)
		}
	case !entry.Value.IsAbsent() && registers[0].canHold(p.window, func(value Value) bool { return value == entry.Value }):
		registers[0].listings.add(observation{p.window, entry.Value})
	default:
		p.addViolation(G4, "%q is listed with %v, which is stale or was never written%s",
			entry.Name, entry.Value, registers[0].describeOperations(p.window.end))
	}
}

func (p *passChecker) addViolation(guarantee Guarantee, format string, arguments ...any) {
	page := p.pass.Pages[p.pageIndex]
	p.report.addViolation(guarantee,
		"pass %d (%s bucket=%s prefix=%q delimiter=%q start_after=%q), page %d (endpoint=%d source=%s) during [%v, %v]: %s",
		p.passIndex, p.pass.Method, p.pass.Bucket, p.pass.Prefix, p.pass.Delimiter, p.pass.StartAfter,
		p.pageIndex, page.Endpoint, page.Source, p.window.start, p.window.end, fmt.Sprintf(format, arguments...))
}
