"""Reads PDF, DOCX, XLSX and e-mail files in a child process, whose memory and CPU time are limited."""
