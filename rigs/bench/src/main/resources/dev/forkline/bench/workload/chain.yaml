# Each read takes the answer of the read before it. Every argument has its own usual answer,
# so a path that starts wrong stays wrong.
extends: standard
answers:
  default:
    answer: {names: 50, prefix: v, by: subject, odds: [0.80, 0.12, 0.05]}
runbooks:
  - name: chain-01
    steps:
      - {id: r1, tool: config, args: {query: q01-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: config, args: {query: q01-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: logs, args: {query: q01-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: config, args: {query: q01-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: check, args: {query: q01-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: config, args: {query: q01-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: metrics, args: {query: q01-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: check, args: {query: q01-8, subject: "${{ steps.r7.answer }}"}}
      - {id: r9, tool: metrics, args: {query: q01-9, subject: "${{ steps.r8.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r9.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r9.answer }}"}}
    output: {cause: "${{ steps.r9.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-02
    steps:
      - {id: r1, tool: config, args: {query: q02-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: config, args: {query: q02-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: config, args: {query: q02-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: config, args: {query: q02-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: metrics, args: {query: q02-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: check, args: {query: q02-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: logs, args: {query: q02-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: logs, args: {query: q02-8, subject: "${{ steps.r7.answer }}"}}
      - {id: r9, tool: check, args: {query: q02-9, subject: "${{ steps.r8.answer }}"}}
      - {id: r10, tool: logs, args: {query: q02-10, subject: "${{ steps.r9.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r10.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r10.answer }}"}}
      - {id: ticket, tool: ticket, args: {service: "${{ input.service }}", cause: "${{ steps.r10.answer }}"}}
    output: {cause: "${{ steps.r10.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-03
    steps:
      - {id: r1, tool: logs, args: {query: q03-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: config, args: {query: q03-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: metrics, args: {query: q03-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: check, args: {query: q03-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: logs, args: {query: q03-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: metrics, args: {query: q03-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: metrics, args: {query: q03-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: metrics, args: {query: q03-8, subject: "${{ steps.r7.answer }}"}}
      - {id: r9, tool: config, args: {query: q03-9, subject: "${{ steps.r8.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r9.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r9.answer }}"}}
    output: {cause: "${{ steps.r9.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-04
    steps:
      - {id: r1, tool: check, args: {query: q04-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: config, args: {query: q04-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: config, args: {query: q04-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: metrics, args: {query: q04-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: check, args: {query: q04-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: check, args: {query: q04-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: config, args: {query: q04-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: metrics, args: {query: q04-8, subject: "${{ steps.r7.answer }}"}}
      - {id: r9, tool: logs, args: {query: q04-9, subject: "${{ steps.r8.answer }}"}}
      - {id: r10, tool: logs, args: {query: q04-10, subject: "${{ steps.r9.answer }}"}}
      - {id: r11, tool: metrics, args: {query: q04-11, subject: "${{ steps.r10.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r11.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r11.answer }}"}}
      - {id: ticket, tool: ticket, args: {service: "${{ input.service }}", cause: "${{ steps.r11.answer }}"}}
    output: {cause: "${{ steps.r11.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-05
    steps:
      - {id: r1, tool: logs, args: {query: q05-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: metrics, args: {query: q05-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: logs, args: {query: q05-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: check, args: {query: q05-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: config, args: {query: q05-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: logs, args: {query: q05-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: logs, args: {query: q05-7, subject: "${{ steps.r6.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r7.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r7.answer }}"}}
    output: {cause: "${{ steps.r7.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-06
    steps:
      - {id: r1, tool: config, args: {query: q06-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: config, args: {query: q06-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: check, args: {query: q06-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: config, args: {query: q06-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: logs, args: {query: q06-5, subject: "${{ steps.r4.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r5.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r5.answer }}"}}
      - {id: ticket, tool: ticket, args: {service: "${{ input.service }}", cause: "${{ steps.r5.answer }}"}}
    output: {cause: "${{ steps.r5.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-07
    steps:
      - {id: r1, tool: metrics, args: {query: q07-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: check, args: {query: q07-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: check, args: {query: q07-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: config, args: {query: q07-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: logs, args: {query: q07-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: metrics, args: {query: q07-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: metrics, args: {query: q07-7, subject: "${{ steps.r6.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r7.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r7.answer }}"}}
    output: {cause: "${{ steps.r7.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-08
    steps:
      - {id: r1, tool: check, args: {query: q08-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: logs, args: {query: q08-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: config, args: {query: q08-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: check, args: {query: q08-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: config, args: {query: q08-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: check, args: {query: q08-6, subject: "${{ steps.r5.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r6.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r6.answer }}"}}
      - {id: ticket, tool: ticket, args: {service: "${{ input.service }}", cause: "${{ steps.r6.answer }}"}}
    output: {cause: "${{ steps.r6.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-09
    steps:
      - {id: r1, tool: logs, args: {query: q09-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: check, args: {query: q09-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: check, args: {query: q09-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: logs, args: {query: q09-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: check, args: {query: q09-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: check, args: {query: q09-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: config, args: {query: q09-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: metrics, args: {query: q09-8, subject: "${{ steps.r7.answer }}"}}
      - {id: r9, tool: config, args: {query: q09-9, subject: "${{ steps.r8.answer }}"}}
      - {id: r10, tool: config, args: {query: q09-10, subject: "${{ steps.r9.answer }}"}}
      - {id: r11, tool: logs, args: {query: q09-11, subject: "${{ steps.r10.answer }}"}}
      - {id: r12, tool: metrics, args: {query: q09-12, subject: "${{ steps.r11.answer }}"}}
      - {id: r13, tool: config, args: {query: q09-13, subject: "${{ steps.r12.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r13.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r13.answer }}"}}
    output: {cause: "${{ steps.r13.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-10
    steps:
      - {id: r1, tool: metrics, args: {query: q10-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: config, args: {query: q10-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: logs, args: {query: q10-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: metrics, args: {query: q10-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: metrics, args: {query: q10-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: logs, args: {query: q10-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: metrics, args: {query: q10-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: config, args: {query: q10-8, subject: "${{ steps.r7.answer }}"}}
      - {id: r9, tool: metrics, args: {query: q10-9, subject: "${{ steps.r8.answer }}"}}
      - {id: r10, tool: check, args: {query: q10-10, subject: "${{ steps.r9.answer }}"}}
      - {id: r11, tool: check, args: {query: q10-11, subject: "${{ steps.r10.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r11.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r11.answer }}"}}
      - {id: ticket, tool: ticket, args: {service: "${{ input.service }}", cause: "${{ steps.r11.answer }}"}}
    output: {cause: "${{ steps.r11.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-11
    steps:
      - {id: r1, tool: logs, args: {query: q11-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: metrics, args: {query: q11-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: metrics, args: {query: q11-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: logs, args: {query: q11-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: config, args: {query: q11-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: logs, args: {query: q11-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: metrics, args: {query: q11-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: check, args: {query: q11-8, subject: "${{ steps.r7.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r8.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r8.answer }}"}}
    output: {cause: "${{ steps.r8.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-12
    steps:
      - {id: r1, tool: logs, args: {query: q12-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: metrics, args: {query: q12-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: logs, args: {query: q12-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: logs, args: {query: q12-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: check, args: {query: q12-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: check, args: {query: q12-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: config, args: {query: q12-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: config, args: {query: q12-8, subject: "${{ steps.r7.answer }}"}}
      - {id: r9, tool: check, args: {query: q12-9, subject: "${{ steps.r8.answer }}"}}
      - {id: r10, tool: metrics, args: {query: q12-10, subject: "${{ steps.r9.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r10.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r10.answer }}"}}
      - {id: ticket, tool: ticket, args: {service: "${{ input.service }}", cause: "${{ steps.r10.answer }}"}}
    output: {cause: "${{ steps.r10.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-13
    steps:
      - {id: r1, tool: config, args: {query: q13-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: logs, args: {query: q13-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: logs, args: {query: q13-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: metrics, args: {query: q13-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: config, args: {query: q13-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: logs, args: {query: q13-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: check, args: {query: q13-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: metrics, args: {query: q13-8, subject: "${{ steps.r7.answer }}"}}
      - {id: r9, tool: metrics, args: {query: q13-9, subject: "${{ steps.r8.answer }}"}}
      - {id: r10, tool: check, args: {query: q13-10, subject: "${{ steps.r9.answer }}"}}
      - {id: r11, tool: check, args: {query: q13-11, subject: "${{ steps.r10.answer }}"}}
      - {id: r12, tool: check, args: {query: q13-12, subject: "${{ steps.r11.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r12.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r12.answer }}"}}
    output: {cause: "${{ steps.r12.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-14
    steps:
      - {id: r1, tool: check, args: {query: q14-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: config, args: {query: q14-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: logs, args: {query: q14-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: logs, args: {query: q14-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: metrics, args: {query: q14-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: config, args: {query: q14-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: config, args: {query: q14-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: config, args: {query: q14-8, subject: "${{ steps.r7.answer }}"}}
      - {id: r9, tool: check, args: {query: q14-9, subject: "${{ steps.r8.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r9.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r9.answer }}"}}
      - {id: ticket, tool: ticket, args: {service: "${{ input.service }}", cause: "${{ steps.r9.answer }}"}}
    output: {cause: "${{ steps.r9.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-15
    steps:
      - {id: r1, tool: config, args: {query: q15-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: logs, args: {query: q15-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: check, args: {query: q15-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: check, args: {query: q15-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: metrics, args: {query: q15-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: check, args: {query: q15-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: check, args: {query: q15-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: check, args: {query: q15-8, subject: "${{ steps.r7.answer }}"}}
      - {id: r9, tool: logs, args: {query: q15-9, subject: "${{ steps.r8.answer }}"}}
      - {id: r10, tool: check, args: {query: q15-10, subject: "${{ steps.r9.answer }}"}}
      - {id: r11, tool: logs, args: {query: q15-11, subject: "${{ steps.r10.answer }}"}}
      - {id: r12, tool: metrics, args: {query: q15-12, subject: "${{ steps.r11.answer }}"}}
      - {id: r13, tool: logs, args: {query: q15-13, subject: "${{ steps.r12.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r13.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r13.answer }}"}}
    output: {cause: "${{ steps.r13.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-16
    steps:
      - {id: r1, tool: logs, args: {query: q16-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: check, args: {query: q16-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: metrics, args: {query: q16-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: check, args: {query: q16-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: logs, args: {query: q16-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: config, args: {query: q16-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: logs, args: {query: q16-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: config, args: {query: q16-8, subject: "${{ steps.r7.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r8.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r8.answer }}"}}
      - {id: ticket, tool: ticket, args: {service: "${{ input.service }}", cause: "${{ steps.r8.answer }}"}}
    output: {cause: "${{ steps.r8.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-17
    steps:
      - {id: r1, tool: config, args: {query: q17-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: check, args: {query: q17-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: metrics, args: {query: q17-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: metrics, args: {query: q17-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: config, args: {query: q17-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: logs, args: {query: q17-6, subject: "${{ steps.r5.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r6.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r6.answer }}"}}
    output: {cause: "${{ steps.r6.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-18
    steps:
      - {id: r1, tool: logs, args: {query: q18-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: metrics, args: {query: q18-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: check, args: {query: q18-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: logs, args: {query: q18-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: metrics, args: {query: q18-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: metrics, args: {query: q18-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: config, args: {query: q18-7, subject: "${{ steps.r6.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r7.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r7.answer }}"}}
      - {id: ticket, tool: ticket, args: {service: "${{ input.service }}", cause: "${{ steps.r7.answer }}"}}
    output: {cause: "${{ steps.r7.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-19
    steps:
      - {id: r1, tool: logs, args: {query: q19-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: check, args: {query: q19-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: metrics, args: {query: q19-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: metrics, args: {query: q19-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: config, args: {query: q19-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: config, args: {query: q19-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: config, args: {query: q19-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: metrics, args: {query: q19-8, subject: "${{ steps.r7.answer }}"}}
      - {id: r9, tool: config, args: {query: q19-9, subject: "${{ steps.r8.answer }}"}}
      - {id: r10, tool: logs, args: {query: q19-10, subject: "${{ steps.r9.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r10.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r10.answer }}"}}
    output: {cause: "${{ steps.r10.answer }}", incident: "${{ steps.page.incident }}"}
  - name: chain-20
    steps:
      - {id: r1, tool: metrics, args: {query: q20-1, subject: "${{ input.service }}"}}
      - {id: r2, tool: logs, args: {query: q20-2, subject: "${{ steps.r1.answer }}"}}
      - {id: r3, tool: logs, args: {query: q20-3, subject: "${{ steps.r2.answer }}"}}
      - {id: r4, tool: metrics, args: {query: q20-4, subject: "${{ steps.r3.answer }}"}}
      - {id: r5, tool: check, args: {query: q20-5, subject: "${{ steps.r4.answer }}"}}
      - {id: r6, tool: check, args: {query: q20-6, subject: "${{ steps.r5.answer }}"}}
      - {id: r7, tool: check, args: {query: q20-7, subject: "${{ steps.r6.answer }}"}}
      - {id: r8, tool: metrics, args: {query: q20-8, subject: "${{ steps.r7.answer }}"}}
      - {id: r9, tool: metrics, args: {query: q20-9, subject: "${{ steps.r8.answer }}"}}
      - {id: page, tool: page, args: {service: "${{ input.service }}", cause: "${{ steps.r9.answer }}"}}
      - {id: scale, tool: scale, args: {service: "${{ input.service }}", cause: "${{ steps.r9.answer }}"}}
      - {id: ticket, tool: ticket, args: {service: "${{ input.service }}", cause: "${{ steps.r9.answer }}"}}
    output: {cause: "${{ steps.r9.answer }}", incident: "${{ steps.page.incident }}"}
