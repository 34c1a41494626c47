// Package workerpool runs short tasks on reused goroutines, because a new one grows its stack during every task.
package workerpool

import "sync"

// maxIdleWorkers limits the goroutines that wait for another task.
const maxIdleWorkers = 1024

// Task is the work of one goroutine.
type Task interface{ Run() }

// Pool does not limit the tasks in progress. The zero value is ready, and is safe for concurrent use.
type Pool struct {
	mutex sync.Mutex
	// idleWorkers is a stack, so that the most recently used goroutine runs next.
	idleWorkers []chan Task
	isClosed    bool
}

// Start runs task concurrently, also after Close.
func (p *Pool) Start(task Task) {
	p.mutex.Lock()
	lastIndex := len(p.idleWorkers) - 1
	if lastIndex < 0 {
		p.mutex.Unlock()
		go p.runWorker(task)
		return
	}
	tasks := p.idleWorkers[lastIndex]
	p.idleWorkers = p.idleWorkers[:lastIndex]
	p.mutex.Unlock()
	tasks <- task
}

func (p *Pool) runWorker(task Task) {
	for tasks := make(chan Task, 1); task != nil; task = <-tasks {
		task.Run()
		if !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *Pool) addIdleWorker(tasks chan Task) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idleWorkers) == maxIdleWorkers {
		return false
	}
	p.idleWorkers = append(p.idleWorkers, tasks)
	return true
}

// Close ends the idle goroutines, and each other one after its task. It does not wait.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idleWorkers {
		close(tasks)
	}
	p.isClosed, p.idleWorkers = true, nil
}
