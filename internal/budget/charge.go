package budget

const (
	// StepBytes is the unit in which a Charge reserves. The first step is part of the fixed cost of its call or
	// its connection, so that small amounts need no lock.
	StepBytes = 8 << 10
	// CallBytes is the fixed cost of a call: its goroutine, its state and its first StepBytes.
	CallBytes = 16 << 10
)

// Charge is a Reservation for one goroutine that adds many small amounts.
type Charge struct {
	budget *Budget
	// reservation is nil until it is needed.
	reservation *Reservation
	// Bytes is the sum of the counts given to Add and Force, and reservedBytes covers all but StepBytes of it.
	Bytes, reservedBytes int64
}

// NewCharge returns an empty Charge. The caller calls Release when the memory is free.
func (b *Budget) NewCharge() Charge { return Charge{budget: b} }

// GetReservation returns the Reservation of c, which is valid until Release.
func (c *Charge) GetReservation() *Reservation {
	if c.reservation == nil {
		c.reservation = c.budget.NewReservation()
	}
	return c.reservation
}

// AddCall reserves CallBytes, or returns txn.ErrOverloaded.
func (c *Charge) AddCall(priority Priority) error { return c.GetReservation().Add(CallBytes, priority) }

func (c *Charge) getMissingBytes() int64 { return (c.Bytes-1)/StepBytes*StepBytes - c.reservedBytes }

// Add counts byteCount more bytes. Its error is that of Reservation.Add.
func (c *Charge) Add(byteCount int) error {
	c.Bytes += int64(byteCount)
	if missingBytes := c.getMissingBytes(); missingBytes > 0 {
		if err := c.GetReservation().Add(missingBytes, PriorityCall); err != nil {
			return err
		}
		c.reservedBytes += missingBytes
	}
	return nil
}

// Force is Add for memory that cannot be refused. A negative byteCount returns memory.
func (c *Charge) Force(byteCount int) { c.replace(nil, byteCount) }

func (c *Charge) replace(source *Reservation, byteCount int) {
	c.Bytes += int64(byteCount)
	if missingBytes := c.getMissingBytes(); missingBytes != 0 {
		c.GetReservation().replace(source, missingBytes)
		c.reservedBytes += missingBytes
	}
}

// BeginWait is Reservation.BeginWait if c has reserved anything.
func (c *Charge) BeginWait(abort func()) bool {
	return c.reservation == nil || c.reservation.BeginWait(abort)
}

// EndWait is Reservation.EndWait if c has reserved anything.
func (c *Charge) EndWait() bool { return c.reservation == nil || c.reservation.EndWait() }

// Release empties c, which can then be used again.
func (c *Charge) Release() {
	if c.reservation != nil {
		c.reservation.Release()
	}
	*c = Charge{budget: c.budget}
}

// Upload measures the progress of a client that has yet to complete a request. It is not safe for concurrent use.
type Upload struct {
	// ReceivedBytes is the input since the last progress. The caller adds to it.
	ReceivedBytes int64
}

// Wait makes charges evictable until their EndWait. A wait that has begun continues, unless the client has sent
// progressBytes and a quarter of what it holds. So a slow client cannot hold much for long.
func (u *Upload) Wait(abort func(), charges ...*Charge) {
	var heldBytes int64
	for _, charge := range charges {
		heldBytes += charge.Bytes
	}
	hasProgress := u.ReceivedBytes >= max(progressBytes, heldBytes/4)
	if hasProgress {
		u.ReceivedBytes = 0
	}
	for _, charge := range charges {
		if charge.reservation != nil {
			charge.reservation.wait(abort, hasProgress)
		}
	}
}

// Backlog charges the buffers of a connection, which always wait for the client. It is not safe for concurrent use.
type Backlog struct {
	// Abort closes the connection. Set it before use.
	Abort  func()
	charge Charge
}

// Set records that the connection buffers byteCount bytes, which count against budget. A decrease is progress.
func (b *Backlog) Set(budget *Budget, byteCount int) { b.Take(&Charge{}, budget, byteCount) }

// Take is Set after the memory that source has charged has moved to the buffers. It releases source.
func (b *Backlog) Take(source *Charge, budget *Budget, byteCount int) {
	defer source.Release()
	if byteCount <= StepBytes || budget != b.charge.budget {
		b.charge.Release()
		b.charge.budget = budget
	}
	if byteCount <= StepBytes || budget == nil {
		return
	}
	change, isNew := byteCount-int(b.charge.Bytes), b.charge.reservation == nil
	b.charge.replace(source.reservation, change)
	if isNew || change < 0 {
		b.RecordProgress()
	}
}

// RecordProgress records that the client has taken a part of a buffer.
func (b *Backlog) RecordProgress() { b.charge.BeginWait(b.Abort) }
