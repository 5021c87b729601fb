"""The controller: API, planner, scheduler and repair. It never reads pixels."""
