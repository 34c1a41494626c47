package consensus

// expiringMap keeps its values in two generations, and drops the older one when the newer one is old or full. The
// zero value is ready to use.
type expiringMap[K comparable, V any] struct {
	current, previous map[K]weightedValue[V]
	currentWeight     int64
	// startTick is the last time at which expire began a generation.
	startTick int64
}

type weightedValue[V any] struct {
	value  V
	weight int64
}

// put stores value, which keeps byteCount bytes in memory. maxGenerationBytes limits the weight of a generation.
func (m *expiringMap[K, V]) put(key K, value V, byteCount int, maxGenerationBytes int64) {
	m.remove(key)
	weight := getWeight(byteCount)
	if m.currentWeight+weight > maxGenerationBytes {
		m.startGeneration()
	}
	if m.current == nil {
		m.current = map[K]weightedValue[V]{}
	}
	m.current[key] = weightedValue[V]{value: value, weight: weight}
	m.currentWeight += weight
}

func (m *expiringMap[K, V]) get(key K) (value V, isPresent bool) {
	found, isPresent := m.current[key]
	if !isPresent {
		found, isPresent = m.previous[key]
	}
	return found.value, isPresent
}

func (m *expiringMap[K, V]) remove(key K) {
	m.currentWeight -= m.current[key].weight
	delete(m.current, key)
	delete(m.previous, key)
}

// expire is called on each tick. Unless the map is full, a value then stays for one to two times lifetimeTicks.
func (m *expiringMap[K, V]) expire(now, lifetimeTicks int64) {
	if now-m.startTick >= lifetimeTicks {
		m.startTick = now
		m.startGeneration()
	}
}

func (m *expiringMap[K, V]) startGeneration() {
	m.previous, m.current, m.currentWeight = m.current, nil, 0
}
